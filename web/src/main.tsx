import { render } from "preact";
import { App } from "./app";
import { signIn } from "./peer/api";
import { followStatus } from "./peer/status";
import { followRoute } from "./route";
import { handInDrafts } from "./sync/shelf";
import "./style/base.css";
import "./style/frame.css";

const arrive = () => signIn().then(followRoute);
addEventListener("hashchange", arrive);
await arrive();
followStatus();
handInDrafts();
render(<App />, document.body);
