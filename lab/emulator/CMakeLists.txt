stackbond_add_library(emulator . stackbond_scenario)
