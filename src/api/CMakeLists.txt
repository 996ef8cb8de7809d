stackbond_add_library(api . stackbond_operations OpenSSL::SSL)

# The page and the OpenAPI file are compiled in, so that the program needs no other file.
set(elements "")
foreach(asset page/index.html page/page.css page/page.js page/dom.js page/feed.js page/format.js page/plot.js
    page/sites.js page/icon.svg openapi.json)
  file(READ ${asset} text)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset})
  get_filename_component(name ${asset} NAME)
  string(APPEND elements "{\"${name}\", R\"asset(${text})asset\"},\n")
endforeach()
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/api/assets.inc @ONLY CONTENT "@elements@")
