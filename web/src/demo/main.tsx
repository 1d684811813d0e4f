import { render } from "preact";
import { guardGestures } from "../parts/gestures";
import { signIn } from "../peer/api";
import { Tour } from "./tour";
import "../style/base.css";
import "../style/frame.css";
import "./tour.css";

if (!document.body.hasAttribute("data-too-old")) {
  guardGestures();
  addEventListener("hashchange", signIn);
  await signIn();
  render(<Tour />, document.body);
}
