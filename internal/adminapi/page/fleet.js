// The view of all services, or of one.
import { createElement } from "./dom.js";
import { createBadge, createCard, createInstanceLink, createNote, createServiceLink, createTable, createText } from "./elements.js";
import { formatCount, formatDuration, formatRelativeTime, formatTime } from "./format.js";
import { createPauseButton, createPausesCard } from "./pauses.js";
import { RateHistory } from "./plots.js";
import {
  createCopies, createCount, createCounters, createSchedulesCard, createStateBadge, createStatusSource, describeProblems, describeSilence,
  createMaxLag, getFigures, hasAnswered, lacksCopies, memberColumns,
} from "./status.js";

const maxVisibleProblems = 6;
const maxFleetInstances = 50;
const maxFailovers = 10;

export function createFleetView(service) {
  const rates = new RateHistory();
  const source = createStatusSource({ service }, rates);
  return { sources: [source], render: () => source.render((status) => renderStatus(status, service, rates, () => source.reload())) };
}

function renderStatus(status, service, rates, reload) {
  const { instances, nodes, members } = status;
  const describeAnswers = (targets, noun) => `${targets.filter(hasAnswered).length} of ${targets.length} ${noun}`;
  return [
    createElement("h1", {}, service ?? "Fleet",
      createElement("small", { class: "muted" }, `${describeAnswers(instances, "instances")} answer, and ${describeAnswers(nodes, "nodes")}`),
      service && createElement("span", { class: "actions" }, createPauseButton(service, undefined, reload))),
    createProblemsCard(status),
    createPausesCard(status.pauses, reload),
    createRateLimitsCard(status.rate_limits),
    createCounters(instances, { service }, status.absent_count),
    rates.createPlots(),
    members ? createNodesCard(nodes) : createServicesCard(status),
    createInstancesCard(instances, members ? Infinity : maxFleetInstances),
    createFailoversCard(nodes),
    members && createCard("Replicas", createTable(
      Object.entries(members).flatMap(([instance, group]) => group.map((member) => ({ instance, ...member }))),
      (member) => `${member.instance} ${member.node}`, { Instance: (member) => createInstanceLink(member.instance), ...memberColumns })),
    createSchedulesCard(status.schedules),
  ];
}

const getSeverity = (instance) => (hasAnswered(instance) ? Math.sign(instance.result.problems.length) : 2);
const describeNodeProblem = (node) => describeSilence(node) || node.result.problem;

// The problems are ordered from cause to effect: what gives no answer, and then what the others report.
function listProblems({ problem, instances, nodes }) {
  const silent = instances.filter((instance) => !hasAnswered(instance));
  const convertInstance = (instance) => [instance.instance, createInstanceLink(instance.instance), describeProblems(instance)];
  return [
    ...(problem ? [["directory", "Directory", problem]] : []),
    ...silent.map(convertInstance),
    ...nodes.filter((node) => describeNodeProblem(node) && !silent.some((instance) => instance.instance === node.node))
      .map((node) => [`${node.service} ${node.node}`, [`Node ${node.node} of `, createServiceLink(node.service)], describeNodeProblem(node)]),
    ...instances.filter((instance) => getSeverity(instance) === 1).map(convertInstance),
  ];
}

function createProblemsCard(status) {
  const items = listProblems(status).map(([key, subject, text]) =>
    createElement("li", { "data-key": key }, createElement("strong", {}, subject), createText(text)));
  if (items.length === 0) return undefined;
  const hiddenItems = items.slice(maxVisibleProblems);
  return createElement("section", { "data-key": "problems", id: "problems", class: "banner bad" },
    createElement("ul", {}, items.slice(0, maxVisibleProblems)),
    hiddenItems.length > 0 && createElement("details", {},
      createElement("summary", {}, `${hiddenItems.length} more`), createElement("ul", {}, hiddenItems)));
}

function createServicesCard(status) {
  const [nodes, instances] = [status.nodes, status.instances].map((targets) => Map.groupBy(targets, (target) => target.service));
  const createRatio = (targets = [], isGood = hasAnswered) => {
    const text = `${targets.filter(isGood).length} of ${targets.length}`;
    return targets.every(isGood) ? text : createElement("span", { class: "badge bad" }, text);
  };
  const sumField = (targets = [], field) => createCount(targets.map((target) => getFigures(target) && (target.result[field] ?? 0)));
  const hasSingleCopy = (service) => instances.get(service).every(({ replica }) => replica?.desired_copies === 1);
  return createCard("Services", createTable([...instances.keys()].sort(), (service) => service, {
    Service: createServiceLink,
    Nodes: (service) => createRatio(nodes.get(service)),
    Instances: (service) => createRatio(instances.get(service), getFigures),
    "With all copies": (service) =>
      (hasSingleCopy(service) ? "single copy" : createRatio(instances.get(service), ({ replica }) => replica && !lacksCopies(replica))),
    "Lag, commits": (service) => !hasSingleCopy(service) && createMaxLag(instances.get(service).map(({ replica }) => replica)),
    Failovers: (service) => sumField(nodes.get(service), "failovers"),
    Backlog: (service) => sumField(instances.get(service), "backlog_calls"),
    "Open runs": (service) => sumField(instances.get(service), "open_runs"),
  }));
}

const createNodesCard = (nodes) => createCard("Nodes", createTable(nodes, (node) => node.address ?? node.node, {
  Node: (node) => node.node,
  State: (node) => createBadge(node.error?.code ?? (node.age_ns ? "stale" : "active")),
  Address: (node) => node.address,
  Replicas: (node) => node.result?.replicas?.length,
  Takeovers: (node) => node.result?.takeovers,
  Failovers: (node) => node.result?.failovers,
  Runs: (node) => createText(node.result?.replicas?.filter((replica) => replica.running).map((replica) => replica.instance).join(", ")),
}));

function createInstancesCard(instances, limit) {
  return createCard("Instances",
    createTable(instances.toSorted((a, b) => getSeverity(b) - getSeverity(a)).slice(0, limit), (instance) => instance.instance, {
      Instance: (instance) => createInstanceLink(instance.instance),
      State: createStateBadge,
      Leader: (instance) => instance.replica?.leader,
      Copies: (instance) => createCopies(instance.replica),
      Lag: ({ replica }) => replica?.members?.length > 1 && createMaxLag([replica]),
      Backlog: (instance) => createCount([getFigures(instance)?.backlog_calls]),
      Bound: (instance) => createCount([getFigures(instance)?.bound_calls]),
      "Open runs": (instance) => createCount([getFigures(instance)?.open_runs]),
      Problems: (instance) => createText(describeProblems(instance)),
    }),
    instances.length > limit && createNote(`Open a service for the other ${instances.length - limit} instances.`));
}

function createFailoversCard(nodes) {
  const failovers = nodes.flatMap(({ node, result }) => result?.latest_failovers?.map((failover) => ({ ...failover, node })) ?? [])
    .sort((a, b) => new Date(b.time) - new Date(a.time)).slice(0, maxFailovers);
  return failovers.length > 0 && createCard("Latest failovers", createTable(failovers, (failover) => failover.instance + failover.time, {
    Instance: (failover) => createInstanceLink(failover.instance),
    From: (failover) => failover.previous_leader,
    To: (failover) => failover.node,
    When: (failover) => createText(`${formatTime(failover.time)} (${formatRelativeTime(failover.time)})`),
  }));
}

const createRateLimitsCard = (limits) => limits?.length > 0 && createCard("Rate limits",
  createTable(limits, (limit) => `${limit.service} ${limit.name} ${limit.count} ${limit.period}`, {
    Service: (limit) => createServiceLink(limit.service),
    Name: (limit) => limit.name,
    Limit: (limit) => `${formatCount(limit.count)} per ${formatDuration(limit.period / 1e6)}`,
    Instances: (limit) => limit.instance_count,
    "Waiting runs": (limit) => limit.waiting_runs,
  }));
