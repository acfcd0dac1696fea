syntick-lab(1)

# NAME

syntick-lab, syntick-lab-run, syntick-lab-demo - run a syntick fleet under a generated flood

# SYNOPSIS

*syntick-lab-demo* [*--output* _directory_]

*syntick-lab-run* _scenario_ *--output* _directory_ [*--scale* _factor_] [*--set* _key_=_value_] [*--packets-per-datagram* _count_]
\[*--nodes* simulated|linux] [*--servers* syntick|xdp|stock]

*syntick-lab* _command_ [_option_...]

# DESCRIPTION

*syntick-lab-run* starts filters, simulated servers, a router and load generators as a scenario file describes them,
and judges the run from what the clients sent and received. *syntick-lab-demo* runs the main scenario, scaled to the
machine. *syntick-lab* is the program that they start.

Only *--nodes linux*, which runs real servers and XDP filters in network namespaces, needs root. The generators send only to loopback or to the machines of an inventory, use only reserved test
addresses, and stop by themselves.

# FILES

_/usr/share/syntick-lab/scenarios_
	The shipped scenarios.

# EXIT STATUS

0 if the run passed, 1 if it failed, 2 if it was invalid.

# SEE ALSO

*syntick*(8), _/usr/share/doc/syntick/lab.md_
