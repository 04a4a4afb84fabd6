# A gate with new tables takes bytes only for cookies that it remembers

## The problem

After a flood of millions, a gate takes a cookie by its seal alone. If the seals of an earlier boot are unknown, one old cookie in 512 passes, and a first message that the last boot read is read again.
The manual gave one way to this. Reading the code gave five, since [the earlier fix](../overflow.md#the-rule) made a gate wary only until something vouched for its seals:

| What vouched | Why it could be wrong |
| --- | --- |
| A controller with no record of the backend | It had lost its own disk |
| The first poller with a record | The record could be of a boot before the last |
| The gate's file | An old disk, which passes *all* old cookies after one reboot in 250 |
| The same file, a boot later | It held a guess, and did not say so |
| The same file, after the tables were lost within one boot | The spent cookies had gone too. This needed no flood, and every cookie passed |

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Be wary again whenever a poller disagrees | Still wrong if every node has forgotten |
| Exempt an id that has never been used | The set forgets removals, and a recovery can give an id twice |
| Take the period from the fleet's clock | Seals also turn with the load, and a boot must not wait for a controller |
| After lost tables, refuse only the flows in the file of connections | That file is 0.1 s behind, and drops connections that closed cleanly |
| **Be wary for the first 70 minutes of any tables** | It rests on nobody's word, and deletes two cases |

At first a wary gate refused every forgotten cookie. A model reviewer accepted the trade, but pointed out that every freshly deployed backend paid for it. The clients that a flood outlasts are the silent ones,
and those answer the gate's question with a bare ACK that stands at their first byte. Such a client has sent nothing that could be read twice, so it is now let in.

Lost tables now also move the seals on, as a reboot does, so a late copy of a SYN gets another cookie.
Pollers still tell a gate its former seals, since those prove that an orphan was this backend's.

## What it costs

- In those 70 minutes a client is reset if its last ACK is lost, it stays unheard while over 2 million SYNs reach that one gate, and it then sends a message. Without a stamp it hangs instead, until 35 minutes after the flood.
- A client that is in mid-handshake when a gate's programs are removed is reset. It used to be accepted.

Unit tests had pinned both, and are now marked as known issues. The reviewer found the other changed tests as strict as before. A reset is known to the client, and a second read is known to nobody.

## What is left

A late copy of the SYN itself can draw the old cookie again from a gate that has guessed its seals, once in 1,024. So can a late copy of the handshake's bare ACK, after a flood. The network must deliver that copy after a reboot, and the client must still be repeating its first message.
