import { Empty } from "../parts/empty";
import { SignIn } from "../people/sign-in";
import { isOnTheLaptop } from "../peer/api";
import { contact, status } from "../peer/status";

/** Stands where the peer's answer would, and says why there is none. For the usual moment's wait it is blank. */
export function NoAnswer() {
  if (contact.value === "signed-out") return <SignIn />;
  if (contact.value === "silent" && !isOnTheLaptop()) {
    return (
      <Empty title="Waiting for Driftline">
        The laptop that serves this page is not answering. This page fills in by itself when it does.
      </Empty>
    );
  }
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
