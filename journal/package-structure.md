# Package structure: system, workflow, recovery and one configuration

**Problem.** `base`, which nearly every package imports, mixed ids and interfaces with the operating system's code. `protocol.Machine` had 717 methods, so the rules
of steps and of a recovery could be tested only with a whole machine. `NodeConfig` repeated every setting of `Config`. Several names were metaphors, and "takeover" had two meanings.

| Change | Result | Lines added, deleted |
|---|---|---|
| `system` implements the interfaces of `base` | `base` falls from 3,455 to 2,020 lines, and imports neither `os` nor `syscall` | 481, 356 |
| `protocol/workflow` decides what steps store and what a re-drive reuses | `Machine` has 704 methods | 1,076, 693 |
| `protocol/recovery` decides refusals and builds the report | `Machine` has 683 methods. Its package falls from 14,529 to 13,287 lines with both | 1,011, 624 |
| `Config` is an alias of `NodeConfig` | A setting is declared once | 105, 137 |
| Technical terms | 242 files | 1,275, 1,262 |

**Check.** The trace hashes of 16 scenarios were equal before and after the two extractions with the configuration, the move, and the renames. The 13 mutations whose code
had moved to `workflow` or changed with it were detected again. Speed was not measured.

## Options

- **Components that drive the machine.** With the scheduling of attempts in `workflow`, or the timers and edits in `recovery`, each would need most of the machine's private methods.
  So, like `fencing.Guard`, they only decide. `workflow` writes steps through a storage interface, and `recovery` reads through an `Instance`. The cost: `Machine` keeps its entry points
  and loses only 34 methods, and adapters and tests add more lines than the move removes.
- **A struct of shared settings, embedded in both configurations.** A composite literal cannot set a promoted field, so every documented `NodeConfig{TLS: ...}` would stop compiling.
  The alias keeps them all. A field of the other function is now refused at run time instead of by the compiler, and `==` no longer compares two `Config`s.
- **Rebuilding `Open` on `OpenNode`.** Both already run a `node.Node`. The branches for a pinned node remain, because they are documented behaviour: a kernel from `Open` outlasts the loss of its majority.
- **"Failover" for every takeover.** A node also takes an instance over in a planned move, which is no failover, and `NodeStats` and a metric have the word. So only the re-drive's
  meaning was renamed, to `StepReuse`.

JSON fields, log keys, messages, and the names of scenarios, counters and mutations keep their words, as does the benchmarks' `floor`. Earlier journal entries keep the former identifiers.
