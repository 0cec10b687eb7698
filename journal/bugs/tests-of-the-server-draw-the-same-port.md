# Two of the server's tests now and then drew the same port

**Fixed.**

`bad_bytes_between_nodes_cause_no_crash_and_no_wrong_answer` failed once in seven runs of the server's unit tests, with
"Address already in use". `Config::for_tests` drew each port at random, and checked only that nothing listened on it
yet. So a port could go to a second node before the first had started. We found no other way to that error.

A process now takes its ports in turn from a random start, as `free_ports` does, and
`no_two_nodes_of_the_tests_get_the_same_port` checks that. No test's limits, timing or workload have changed.
