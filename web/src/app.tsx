// The frame around every page: where to go, what needs saying, and the save state.

import { useComputed } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useRef } from "preact/hooks";
import { ConflictsPage } from "./conflicts/conflicts-page";
import { DocumentsPage, focusSearch } from "./documents/documents-page";
import { EditorPage } from "./editor/editor-page";
import { Adding } from "./files/adding";
import { FilePage } from "./files/file-page";
import { FleetPage } from "./fleet/fleet-page";
import { number } from "./format";
import { HistoryPage } from "./history/history-page";
import { LinkPage } from "./link/link-page";
import { CollisionsPage } from "./names/collisions-page";
import { editorKey } from "./names/open-document";
import { TrashPage } from "./names/trash-page";
import { Empty } from "./parts/empty";
import { useShortcut } from "./parts/hooks";
import { PeoplePage } from "./people/people-page";
import { SignIn, SignOut } from "./people/sign-in";
import { contact, mayManage, status } from "./peer/status";
import { LossesPage } from "./report/losses-page";
import { ReportPage } from "./report/report-page";
import { route } from "./route";
import { Attempts } from "./status/attempts";
import { AttentionPage, attentionCount } from "./status/attention-page";
import { NoAnswer } from "./status/no-answer";
import { Notices } from "./status/notices";
import { StatusLine } from "./status/status-line";
import { UnsavedTyping } from "./status/unsaved-typing";
import icon from "./style/icon.svg";
import { useRememberedScroll } from "./visit";

export function App() {
  useShortcut("k", focusSearch);
  return (
    <div class="frame">
      <TopBar />
      <Notices />
      <UnsavedTyping />
      <Adding />
      <Main />
      <StatusLine />
    </div>
  );
}

function Main() {
  const main = useRef<HTMLElement>(null);
  useRememberedScroll(main);
  return (
    <main ref={main}>
      <Page />
    </main>
  );
}

function TopBar() {
  const peer = status.value;
  const { path } = route.value;
  const tab = (to: string, label: ComponentChildren, isHere: boolean, look?: string) => (
    <a href={`#${to}`} class={look} aria-current={isHere ? "page" : undefined}>
      {label}
    </a>
  );
  const isAttending = ["/attention", "/conflicts", "/collisions", "/report", "/losses"].includes(path);
  const attention = (
    <>
      <span class="needs">
        <span class="wide-only">Needs </span>attention
      </span>
      {attentionCount.value > 0 && <span class="count">{number(attentionCount.value)}</span>}
    </>
  );
  return (
    <header class="top-bar">
      <span class="brand">
        <img src={icon} alt="" />
        <span class="wide-only">Driftline</span>
      </span>
      {peer && (
        <>
          <nav aria-label="Pages">
            {tab("/", "Documents", ["/", "/doc", "/file", "/history", "/trash"].includes(path))}
            {tab("/fleet", "Fleet", path === "/fleet")}
            {tab("/link", "Link", path === "/link")}
            {mayManage.value && tab("/people", "People", path === "/people", "roomy-only")}
            {(isAttending || attentionCount.value + peer.reports + peer.reorderings > 0) &&
              tab("/attention", attention, isAttending)}
          </nav>
          <span class="who">
            {peer.person === null ? <b>{peer.name}</b> : <SignOut person={peer.person} laptop={peer.name} />} at{" "}
            {peer.site}
          </span>
        </>
      )}
    </header>
  );
}

function Page() {
  // The status is new every second. A page is drawn again only when these change.
  const state = useComputed(() => status.value?.state).value;
  const isRefused = useComputed(() => status.value?.refused).value;
  const hasDocuments = useComputed(() => !!status.value?.documents && !status.value.reads_wait).value;
  const isShutOut = useComputed(() => contact.value === "signed-out" && !mayManage.value).value;
  const { path, query } = route.value;
  if (state === undefined) return <NoAnswer />;
  if (isShutOut) return <SignIn />;
  if (path === "/people" && mayManage.value) return <PeoplePage />;
  if (path === "/losses") return <LossesPage />;
  if (state === "joining" && isRefused) {
    return <Empty title="This laptop has not been let in">The line above says why. An operator can help.</Empty>;
  }
  if (state === "joining" && !hasDocuments) {
    return (
      <div class="page fleet">
        <Empty title="Joining the fleet">
          The documents are on their way. You can close this page: it carries on, and picks up again if the link drops.
        </Empty>
        <Attempts />
      </div>
    );
  }
  const name = query.get("name");
  // A guest's editor is read only for good, so it is opened anew at the admission.
  if (path === "/doc" && name !== null)
    return <EditorPage key={`${editorKey(name)} ${state === "joining"}`} name={name} />;
  if (path === "/history" && name !== null) return <HistoryPage key={name} name={name} />;
  if (path === "/attention") return <AttentionPage />;
  if (path === "/file") return <FilePage path={query.get("path") ?? ""} />;
  if (path === "/trash") return <TrashPage />;
  if (path === "/collisions") return <CollisionsPage />;
  if (path === "/conflicts") return <ConflictsPage />;
  if (path === "/fleet") return <FleetPage />;
  if (path === "/link") return <LinkPage />;
  if (path === "/report") return <ReportPage />;
  return <DocumentsPage />;
}
