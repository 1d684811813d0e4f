"""The rules, by what they are about. Each promise is judged in one place, for every kind of run."""

from . import (
    catching_up,
    cleanup,
    continuity,
    faults,
    folders,
    membership,
    order,
    outcomes,
    progress,
    reach,
    reports,
    requests,
    revocation,
    search,
    survival,
    texts,
)

RULES = [
    continuity.check,  # It goes first, since it finds the orphans, and when each delete first showed.
    requests.answers,
    requests.claims,
    texts.check,
    catching_up.confirmed_alone,
    order.one_order,
    order.notices,
    cleanup.markers,
    reach.check,
    reports.check,
    reports.owed,
    outcomes.check,
    revocation.check,
    membership.history,
    membership.undecided,
    progress.without_a_member,
    search.at_rest,
    faults.losses,
]

# These demand more than the documents do, or read what only the stories write down, such as whole statuses.
STRICT_RULES = [
    requests.ids_and_targets,
    texts.same_holdings,
    catching_up.lost_disks,
    order.sides,
    survival.check,
    reports.none_for_members,
    cleanup.memory,
    membership.policy,
    membership.motions,
    membership.statuses,
    progress.probes,
    progress.silences,
    progress.at_rest,
    folders.check,
    faults.errors,  # It goes last, since it blames some breaches on their faults as well.
]
