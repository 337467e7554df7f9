package base

// UpgradeStep ends the refusal of a node or peer whose release is too old to run beside this one.
const UpgradeStep = "a release older than b445def9 cannot run beside this one: stop all nodes of its service, " +
	"and then start them with this release as CHANGELOG.md describes; calls to and from that service wait on disk meanwhile"
