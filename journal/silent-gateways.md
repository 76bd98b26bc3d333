# A restarted gateway vouches for no silent one

**Problem.** Among three gateways, what is saved is on two. A gateway that kept up with all others but one therefore took every order, unless another had come back *empty*.
But an old disk looks like a good one. With one gateway dead and one on an old disk, a revoked token started a turbine ([TRACED-4](bugs/traced-4.md)).

| Option | Result |
|---|---|
| Doubt a restarted gateway, and refuse all but stops | tried: no session could then revoke a stolen token ([MENDED-5](bugs/mended-5.md)) |
| Doubt only one that comes back empty | in format 13: TRACED-4 |
| Doubt a restarted gateway until it has met all others, and count shutting out as a restraint | chosen. `Ledger::may_lack_saved` is now one line |

**Cost.** If one of three gateways is dead and another restarts, starts by sessions and tokens need `tidal account trust` at the restarted one.

`AThirdGateway.StartsTurbinesWithOneOtherThatHasRestarted` demanded the very state that TRACED-4 shows to be unsafe. Its successor, `...OnceThatIsTrusted`, demands the refusal,
a saved revocation meanwhile, and the start at both gateways after one command. `ASilentGateway.VouchesForNoTokenWhateverDiskAnotherComesBackWith` tries every kind of disk.

## Gateways of earlier formats

A ledger converted what a gateway of format 11 or earlier pushed to it, though it ignored that gateway's replies. Now a push names its format too, and one check refuses
both from any format that is no longer spoken. `BareLedgers.TakeNoEntryThatAGatewayOfAnEarlierFormatPushes` replaces `ConvertWhatAGatewayOfAnEarlierFormatPushes`.
The conversion has moved to src/migration, whose tests hold it for files and backups.
