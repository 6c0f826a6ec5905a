# K322: replacing most coordinators at once printed a Ratis exception

- **Found by** an independent tester (a model) as a lead; a developer (a model) reproduced it.
- **How it showed.** `set-coordinators` with two new members of three was refused with the text of a `SetConfigurationException`, and no advice.
- **Cause.** Ratis refuses a change in which half or more of the members are new. Kelvin passed its exception on, and the docs lacked the rule.
- **Fix.** The error states the rule and what to do. A change that times out, and one during another, have plain messages too, which no test checks.
- **Test.** `RatisLogTest.refusesAMajorityOfNewMembers`.
- **Rerun.** The command prints the new message on a cluster.

## Retest

An independent tester (a model): On 8f3705ca, 2 new members of 3, 2 of 4 and 1 of 2 each got the plain refusal. The messages for a timeout and a concurrent change were not triggered.
