# A directory may include headers only from directories that precede it.
foreach(directory scenario emulator link_pair checker timeline time_dilation deployment workload live run hosts simulator cli)
  add_subdirectory(${directory})
endforeach()
