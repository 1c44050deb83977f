# A repair returned for ever to a target that failed during each copy

Found by an independent test of membership changes, by a model.

**Symptom.** One of two spares had a link of 500 kbit/s, or restarted every 8 s. After 160 s, three of four ranges still had the dead member.

**Cause.** A move to a suspected learner was abandoned without naming it, so the planner repeated it. The outage of a learner starts again at each answer, and its own timeout of a copy at each restart.

**Fix.** The coordinator keeps the time of each learner's first suspicion or restart until a move is ready. A further one over 60 s later counts as a refusal, after which the planner takes another node. It changes no format. That rule caused [a regression](repair-alternates-between-targets.md), since which restarts and suspicions have separate timeouts.

**Rejected by reasoning.** A count of abandoned moves in the configuration log does not know their cause, and a bare majority abandons moves to sound targets. A refusal at the first suspicion would redirect every running move at one restart of their target.

**Tests.** `repair_whose_target_restarts_during_each_copy_gets_another_target` (`crates/simulator/tests/regressions/capacity.rs`). On real processes, the repair beside the slow link now ends after 80 s.

**Cost.** Two restarts or two suspicions of a target that are a minute apart discard its copy, if there is another spare. A new coordinator starts the 60 s again.

## Record

- Class: B
- State: Fixed
- Test: `repair_whose_target_restarts_during_each_copy_gets_another_target`
