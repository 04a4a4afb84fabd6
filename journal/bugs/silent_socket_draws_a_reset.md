# A gate could answer a segment of a live socket with a RST

- **Found by:** The gate's fuzzer, after 155,000 inputs. CI runs 30,000.
- **How it showed:** A socket had sent nothing. A balancer named a segment as an orphan whose ACK number was the socket's first, and the gate sent a RST although the socket owns that segment. It was not shown on the real system: a phone ignores that RST, since it lies before its window, but a NAT may obey it.
- **Cause:** `SocketView::owns` allows such a segment one number of lag, for the answer to a keepalive. `would_reset_its_phone` had its own bound, without that.
- **Fix:** It allows the same. Ten more minutes of that fuzzer, 496,000 inputs, found nothing, and neither did ten minutes of each of the other eight that read the product's input.
- **Test:** `GatePart.NoSegmentThatASilentSocketOwnsIsResetAsAnOrphan`.
