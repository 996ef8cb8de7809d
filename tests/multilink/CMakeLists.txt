set(test_cost 10)
stackbond_add_tests(multilink stackbond_link_pair)
