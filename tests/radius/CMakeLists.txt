set(test_cost 10)
stackbond_add_tests(radius stackbond_radius stackbond_ctl_cli)
