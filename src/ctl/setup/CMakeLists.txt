stackbond_add_proto_library(backup_proto ctl/setup/backup.proto)
stackbond_add_library(ctl_setup . stackbond_ctl stackbond_supervisor stackbond_backup_proto)

# `init` fills in the definitions of the packaged BIRD configuration.
set(bird_config_path ${PROJECT_SOURCE_DIR}/packaging/bird/server.conf)
file(READ ${bird_config_path} bird_config)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${bird_config_path})
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/ctl/setup/bird_template.h @ONLY CONTENT [[
#pragma once

inline constexpr const char* bird_template = R"bird(@bird_config@)bird";
]])
