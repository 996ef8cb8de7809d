stackbond_add_tests(crypto stackbond_crypto nlohmann_json::nlohmann_json)

# intel-ipsec-mb refuses these CPUs: the first has no AES-NI, and the second no SSE4.2 either.
if(STACKBOND_USE_IPSEC_MB AND NOT CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  foreach(cpu Nehalem qemu64)
    add_test(NAME Aead.WorksOnCpu.${cpu} COMMAND qemu-x86_64 -cpu ${cpu} $<TARGET_FILE:crypto_tests>
      --gtest_filter=-Noise.MatchesPublishedVector)
    add_test(NAME Noise.MatchesPublishedVector.${cpu} COMMAND qemu-x86_64 -cpu ${cpu} $<TARGET_FILE:crypto_tests>
      --gtest_filter=Noise.MatchesPublishedVector)
    set_tests_properties(Aead.WorksOnCpu.${cpu} Noise.MatchesPublishedVector.${cpu} PROPERTIES LABELS crypto)
  endforeach()
endif()
