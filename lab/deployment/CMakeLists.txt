stackbond_add_library(deployment . stackbond_checker stackbond_ctl stackbond_net_bpf stackbond_time_dilation
  nlohmann_json::nlohmann_json PkgConfig::mnl Threads::Threads)
stackbond_embed_bpf_program(stackbond_deployment interrupt_meter interrupt_fields.h)
stackbond_embed_bpf_program(stackbond_deployment core_ring)
stackbond_embed_bpf_program(stackbond_deployment frame_injector frame_batch.h)

file(READ ${PROJECT_SOURCE_DIR}/packaging/ledger.nft ledger_rules)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/packaging/ledger.nft)
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/lab/deployment/ledger_rules.h @ONLY CONTENT [[
#pragma once

inline constexpr const char* ledger_nftables_rules = R"rules(@ledger_rules@)rules";
]])
target_include_directories(stackbond_deployment PRIVATE ${PROJECT_BINARY_DIR}/generated)
