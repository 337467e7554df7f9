#!/bin/bash
# Replaces the outdated pods of a StatefulSet whose update strategy is OnDelete, one at a time. It deletes a pod only while
# "callkernel status" shows that no other pod's copy is missing. It is safe to interrupt and to repeat. See docs/kubernetes.md.
set -euo pipefail

exit_with_usage() {
	cat >&2 <<END
usage: $0 [-n NAMESPACE] [-r REPLICAS] [-t SECONDS] STATEFULSET
  STATEFULSET  has the name of its callkernel service, and each node has the name of its pod
  -n           default: the namespace of kubectl's context
  -r           first scale to REPLICAS pods, of which one is removed at a time
  -t           timeout for each pod; default: 900
END
	exit 2
}

exit_with_error() {
	echo "error: $1" >&2
	exit 1
}

kubectl=(kubectl) desired_pod_count=null timeout_seconds=900
while getopts n:r:t: option; do
	if [[ $option == [rt] && ! $OPTARG =~ ^[1-9][0-9]*$ ]]; then
		echo "-$option is '$OPTARG'; expected a positive integer" >&2
		exit_with_usage
	fi
	case $option in
	n) kubectl=(kubectl --namespace "$OPTARG") ;;
	r) desired_pod_count=$OPTARG ;;
	t) timeout_seconds=$OPTARG ;;
	*) exit_with_usage ;;
	esac
done
shift $((OPTIND - 1))
(($# == 1)) || exit_with_usage
service=$1

# The inputs are the StatefulSet, its pods and the output of "callkernel status". The output is one of the lines
# "delete POD", "scale COUNT", "wait REASON", "fail REASON" and "done".
# shellcheck disable=SC2016 # The variables are jq's.
choose_action='
def is_ready: any(.status.conditions[]?; .type == "Ready" and .status == "True");
def get_ordinal: .metadata.name | split("-")[-1] | tonumber;

# Only a leader knows which copies are current. An instance has more voters than desired copies while a replica moves.
def explain_missing_copies($stopping_pod):
	.instance as $instance | .replica
	| if . == null or .leader != .node then "instance \($instance) has no leader"
	else [.members[]? | select(.voter)] as $voters
		| (.copies - ($voters | map(select(.node == $stopping_pod and .responding)) | length)) as $remaining
		| ([.desired_copies, ($voters | length)] | max) as $total
		| if $stopping_pod == null then select($remaining < $total) | "instance \($instance) has \($remaining) of \($total) copies"
		else select($remaining < $total - 1) | "without \($stopping_pod), instance \($instance) would have \($remaining) of \($total) copies"
		end
	end;

. as [$set, {items: $pods}, $instances]
| $set.spec.replicas as $pod_count
| ($desired_pod_count // $pod_count) as $desired_pod_count
| ([$instances[]?.replica.desired_copies] | max // 0) as $desired_copies
| ($pods | sort_by(get_ordinal) | reverse) as $pods
| [$pods[] | select(.metadata.deletionTimestamp).metadata.name] as $terminating
| [$pods[] | select(is_ready | not).metadata.name] as $unready
| [$pods[] | select(.metadata.labels["controller-revision-hash"] != $set.status.updateRevision).metadata.name] as $outdated
# A pod that leads an instance goes first, since its replacement gets that back, and is ready only if it can run it.
| [$instances[]?.replica.leader] as $leaders
| (if $desired_pod_count < $pod_count then [$pods[0].metadata.name] else $outdated | sort_by(IN($leaders[]) | not) end) as $pending
| [$instances[]?.replica.members[]? | select(.responding).node] as $responding
# Pods that are not ready go first. If one of them stays, only pods that are down may go, so that a faulty release cannot spread.
| (if $unready == [] then $pending
	elif $unready - $pending == [] then $unready
	else [$unready[] | select(IN($pending[]))] - $responding end) as $candidates
| [$candidates[] | . as $pod | {$pod, reason: [$instances[]? | explain_missing_copies($pod)][0]}] as $checks
| if $set.spec.updateStrategy.type != "OnDelete" then "fail set updateStrategy.type to OnDelete, or Kubernetes deletes pods too"
elif $desired_pod_count < $pod_count and $desired_pod_count < $desired_copies then
	"fail -r \($desired_pod_count) is below the \($desired_copies) copies of each instance"
elif $desired_pod_count > $pod_count then "scale \($desired_pod_count)"
elif $set.status.observedGeneration != $set.metadata.generation then "wait Kubernetes has not processed the latest change"
elif $terminating != [] then "wait pod \($terminating[0]) is terminating"
elif ($pods | length) != $pod_count then "wait \($pods | length) of \($pod_count) pods exist"
elif ($instances | length) == 0 then "wait callkernel status has no result"
elif any($checks[]; .reason == null) then
	if $desired_pod_count < $pod_count then "scale \($pod_count - 1)" else "delete \(first($checks[] | select(.reason == null)).pod)" end
elif $checks != [] then "wait \($checks[0].reason)"
elif $unready != [] then "wait pod \($unready[0]) is not ready"
else first("wait \($instances[] | explain_missing_copies(null))", "done")
end'

run_status() { "${kubectl[@]}" exec deployment/callkernel-operator -- callkernel status --service "$service" "$@"; }

deadline=$((SECONDS + timeout_seconds)) previous_detail=
while true; do
	stateful_set=$("${kubectl[@]}" get statefulset "$service" --output json)
	selector=$(jq -r '.spec.selector.matchLabels | to_entries | map("\(.key)=\(.value)") | join(",")' <<<"$stateful_set")
	pods=$("${kubectl[@]}" get pods --selector "$selector" --output json)
	# The exit code also covers problems that a rollout may be about to correct, such as a suspended run.
	instances=$(run_status --json 2>/dev/null) || true
	decision=$(jq -rs --argjson desired_pod_count "$desired_pod_count" "$choose_action" <<<"$stateful_set $pods $instances")
	read -r action detail <<<"$decision"
	case $action in
	delete) "${kubectl[@]}" delete pod "$detail" --wait=false ;;
	scale) "${kubectl[@]}" scale statefulset "$service" --replicas "$detail" ;;
	fail) exit_with_error "StatefulSet $service: $detail" ;;
	done)
		echo "All pods of $service are up to date and ready, and each instance has all its copies."
		exit
		;;
	wait)
		[[ $detail == "$previous_detail" ]] || echo "waiting: $detail"
		if ((SECONDS >= deadline)); then
			run_status --problems >&2 || true
			exit_with_error "after $timeout_seconds s, $detail. Correct that, and repeat the command"
		fi
		sleep 1
		;;
	esac
	[[ $action == wait ]] || deadline=$((SECONDS + timeout_seconds))
	previous_detail=$detail
done
