# Guarding a change by its effect

## The problem

The guard of the last server was written when only a drain could take a port's backends away. Pools added two more ways, a move and a split, and each got a weaker check of its own or none.
The guard also took a gate's silence about a port for good news, although the report could be from another pool.

## The design

`check_pools` works out, for each open door, which backends got its new connections before the change and which do after it. The best that stays must be as good as each that goes: *serves*, *perhaps* or *does not*.
`GateWatch` keeps, with each report, the doors that it speaks of. Any other door is *perhaps*, and the change waits up to 1 s for news.

| Question | Choice | Rejected |
| --- | --- | --- |
| A gate gets a new door | Only that door is unknown | Calling the gate unknown until it has the latest settings. Every change to any service would blank the whole fleet's health |
| Every backend of a door is silent | One may still go, if another stays | Refusing on any doubt. Dead backends could then be replaced only by force |
| The one that goes is silent here, and balancers reach it | 503, so the command asks another controller | Treating it as dead, which let one cut take a port's last server |
| A split gives a door to a pool that it did not name | Its gates are asked whether a server listens there | Trusting a gate that is up, which [let a split go to dead servers](bugs/split_to_an_untried_pool.md). Refusing, since the manual allows that split. Committing 0% first, which a dry run cannot do and a refusal would leave behind |

## What is left

We first thought that a gate can learn nothing of a port before it has the address. But the kernel's lookup of a listener does not ask whose the address is.
A firewall or a frozen server shows only in a full trial, for which the pool must be named with 0% first.
