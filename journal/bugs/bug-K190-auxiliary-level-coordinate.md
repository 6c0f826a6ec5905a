# K190: levels were mixed if an auxiliary coordinate named them

- **Found by** an independent tester (a model), in the retest of [K186](bug-K186-level-order-mixes-components.md).
- **How it showed.** With `pressure(level) = [500, 850]` in one file and `[850, 500]` in the next, `t_0` had both levels, without a message.
- **Cause.** Only a variable with the dimension's name labelled the components.
- **Fix.** Without one, a numeric coordinate along that dimension that the variable lists in `coordinates` does.
- **Cost.** As in K186, a coordinate that drifts between files needs `--assume-same-groups`.
- **Test.** `test_auxiliary_coordinate_identifies_a_level`.

## Retest

An independent tester (a model): On 25a9bd1, the original case held; a variant is [K196](bug-K196-level-labels-incomplete.md).
