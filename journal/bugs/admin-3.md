# admin-3: Misplaced records counted late just after a plain upgrade

The outside test of the operator's tools saw that in five of six upgrades, with no fault. It is [late-4](late-4.md). All six passed at 1bc6c329: from 0.1.0, 0.2.0 and 0.3.0, stopped and rolling.
