import { render } from "preact";
import { App } from "./app";
import { watchForFailure } from "./failure";
import { guardGestures } from "./parts/gestures";
import { signIn } from "./peer/api";
import { probeProxy } from "./peer/proxy";
import { followStatus } from "./peer/status";
import { followRoute } from "./route";
import { lookAfterTyping } from "./sync/this-tab";
import "./style/base.css";
import "./style/frame.css";

if (!document.body.hasAttribute("data-too-old")) {
  watchForFailure();
  guardGestures();
  probeProxy().catch(() => {});
  const arrive = () => signIn().then(followRoute);
  addEventListener("hashchange", arrive);
  await arrive();
  followStatus();
  await lookAfterTyping();
  render(<App />, document.body);
}
