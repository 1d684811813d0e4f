# Changed checks: parcels

| Check | Change | Why |
|---|---|---|
| `spoil_one` in `rigs/lab/src/fuzz/parcels.rs`: a spoilt parcel changes nothing | The peer answers one read before its state is noted, at the same instant. What is compared is unchanged. | In seeds 7340853 and 7342747 the check failed though the parcel was refused. The traces of both show the peer publishing its own seals in the poll that the request brought. |
| `a_camp_that_answers_by_parcel_may_be_silent_four_times_as_long` | Before it was first merged, it gained five idle hours, and a silence of 3 h 50 min for 3 h 30 min. | It failed, and the product was mended. Both changes make it stricter. |
| The Fleet screen of an upgraded laptop | It says "wire format 14" for "version 14". | A version is now a release's number. The demand is as exact. |
