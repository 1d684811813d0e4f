# The last checks of 0.14.0

**The question for many hosts.** Do `bad-day` and `target` still keep every edit, and their figures, after two releases of fixes? One machine cannot say: together they take nearly 200 cores.
