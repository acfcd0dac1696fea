"""What the scenario runner, the namespace lab, the benchmarks and the tests share."""
