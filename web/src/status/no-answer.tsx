import { Empty } from "../parts/empty";
import { SignIn } from "../people/sign-in";
import { contact, status } from "../peer/status";

/** Stands where the peer's answer would, and says why there is none. For the usual moment's wait it is blank. */
export function NoAnswer() {
  if (contact.value === "signed-out") return <SignIn />;
  if (contact.value === "silent") {
    return (
      <Empty title="Waiting for Driftline">
        It is not answering on this laptop. If it has stopped, <code>driftline run</code> starts it, and this page then
        fills in by itself.
      </Empty>
    );
  }
  return status.value?.reads_wait ? <Empty title="Catching up">The documents will come by themselves.</Empty> : null;
}
